# W443: after an accepted loss, `explain` said that it read a trillion records

Its progress note subtracted two positions of different generations, as an independent tester (a model) saw. The value was right. It now subtracts their offsets. `ExplanationTest` covers the note.
