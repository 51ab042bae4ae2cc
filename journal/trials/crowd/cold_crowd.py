"""Many clients start at once beside a resident reader, with TLS. CLIENTS, LANES, RATE and DURATION change the crowd, and PLAIN=1 is the control."""
import sys
sys.dont_write_bytecode = True
from kit import *

with region(secure=not os.environ.get("PLAIN")):
    resident = readers("Crowd.java", CORES[1:2], "1", "1", "500", "200")
    print(12, file=resident.stdin, flush=True)
    crowd = readers("Crowd.java", CORES[2:], os.environ.get("CLIENTS", "500"), os.environ.get("LANES", "4"), os.environ.get("RATE", "0.5"), "1000")
    resident.stdout.readline()
    slow_down()
    print("resident before:", read(3, resident)[0].split(";")[0])
    before = servers_cpu()
    beside, own = read(DURATION, resident, crowd)
    print(f"resident: {beside.split(';')[0]}; servers' CPU {servers_cpu() - before:.1f} s\ncrowd: {own}")
