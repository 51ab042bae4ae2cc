"""Raises the load past the peak, of reads that are large, or with KIND=session, of reads that must wait for their session. A quiet dataset is read meanwhile."""
import sys
sys.dont_write_bytecode = True
from kit import *

with region(secure=False):
    tarn("dataset", "create", "loud", "--bytes", "--partitions", "1", check=True)
    process = readers("Tiers.java", CORES[2:], os.environ.get("KIND", "large"))
    slow_down()
    print(*read(12, process))
