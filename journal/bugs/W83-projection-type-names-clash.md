# W83: a projection's schema gave a removed field another field's type

**Found by** a model that read the fix of [W72](W72-removed-field-ages-a-projection.md).

**How it showed.** A removed field and a later one had different types of one name. The values were right, but the text of their records' schema,
as an Avro file would hold it, gave both the same type.

**Cause.** The projection takes its fields from several schemas, and Avro prints a name's second type as a reference to the first.

**Fix.** The second type gets a numbered name, as when a push's columns are merged. That costs nothing.

**Test.** `ViewTest.aRemovedFieldsTypeMayHaveTheNameOfALaterOne`, which failed before. There is no script.
