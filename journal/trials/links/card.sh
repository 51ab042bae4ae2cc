#!/bin/bash
# server.py over a veth pair with an MTU of 1500, between two private network namespaces. Each side's receiving is steered to its own cores, as a card's interrupts are.
# IDLE=0 turns slow start after idle off, and CWND sets the initial window, both only in the server's namespace.
unshare -n sleep 900 & a=$!; unshare -n sleep 900 & b=$!; trap "kill $a $b" EXIT; sleep .2
A="nsenter -t $a -n"; B="nsenter -t $b -n"
$A ip link add s type veth peer name c netns $b
$A ip addr add 192.0.2.1/24 dev s; $B ip addr add 192.0.2.2/24 dev c; $A ip link set s up; $B ip link set c up; $A ip link set lo up
steer() { $1 unshare -m sh -c "mount -t sysfs sysfs /sys && echo $3 > /sys/class/net/$2/queues/rx-0/rps_cpus"; }
core=${CORE:-5}; steer "$A" s $(printf %x $((1 << core))); steer "$B" c $(printf %x $((6 << core)))
$A sh -c "echo ${IDLE:-1} > /proc/sys/net/ipv4/tcp_slow_start_after_idle"
[[ -z $CWND ]] || $A ip route replace 192.0.2.0/24 dev s initcwnd $CWND
HOST=192.0.2.1 INSIDE=$A OUTSIDE=$B WHOLE_CORE=$core python3 "$(dirname "$0")/server.py" "$@"
$A cat /proc/net/dev | grep ' s:'
