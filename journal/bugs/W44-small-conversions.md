# W44: keys and integers changed in silence

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** Under a locale that isn't installed, `tarn get d zoë` gave null. A Parquet `uint64` key of a dataset of bytes
was stored in binary. A CSV integer past 64 bits was rounded into a double.

**Cause.** The launcher went by the locale's name. The key's cell was passed without its type. The integer passed for a fraction.

**Fix.** The launcher asks `locale charmap`. A decimal without a fraction is its digits as a key, and is refused as a value. The
integer stays one.

**Cost.** One small process at each start.

**Test.** `LauncherIT`, and two cases of `WholeInputTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
