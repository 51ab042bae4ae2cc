# Without this, a reply of over 14 KB on an idle connection takes a second round trip. A pod doesn't inherit the setting
# from its machine. Before Kubernetes 1.37, the kubelet must list it in allowedUnsafeSysctls, and the namespace must
# not enforce a Pod Security policy.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: any}
spec:
  template:
    spec:
      securityContext:
        sysctls: [{name: net.ipv4.tcp_slow_start_after_idle, value: "0"}]
