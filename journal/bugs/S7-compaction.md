# S7: compaction erased saved writes from all three disks

**Found by** a tester, a model.

**How it showed.** Another program set `cleanup.policy=compact` on a stream for 30 s, while no controller came by. Kafka's cleaner
dropped every record of the closed segments, since none has a key.

**Cause.** A log node guarded truncation and retention, but ran by the topic's other settings.

**Fix.** For Tarn's topics `GuardedBroker` takes only the segment size and `min.insync.replicas` from the topic, and the rest
from `KafkaLayout.FIXED_SETTINGS`. That covers the kind of timestamp and the largest record too, and replaces the special case for retention.

**Options.** Starting no cleaner would have broken other programs' topics, and covered one setting.

**Cost.** None. Records that were erased stay lost.

**Test.** `SavingIT.aTopicRunsByTarnsSettings`, which failed before the fix. The tester's script no longer shows it.
