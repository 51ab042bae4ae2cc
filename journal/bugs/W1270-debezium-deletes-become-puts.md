# W1270: `--ignore-unknown` saved Debezium's deletes as rows

**Found by** a tester, a model, who listed it as a lead.

**Cause.** Debezium can send a delete as the last row with `__deleted`. The feed took that for any unknown field, and advised leaving it out.

**Fix.** The feed stops at that field, and advises `--delete-if __deleted`.

**Cost.** A feed that means to keep deleted rows needs `--confirm=delete-flag`.

**Test.** `MisreadMessagesTest.debeziumsMarkOfADeleteIsNotLeftOutUnasked`, and `ProducersIT.debeziumsDeletesDeleteOnceTheAdviceIsFollowed`.

The first of these fails at `890358b6`, which lacks the fix.
