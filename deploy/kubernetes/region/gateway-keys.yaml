# A gateway has fewer rights than other nodes, so it doesn't get their keys.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  template:
    spec:
      volumes:
        - {name: keys, secret: {secretName: tarn-gateway-keys}}
