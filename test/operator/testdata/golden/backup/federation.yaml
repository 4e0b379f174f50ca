format: 1
mcc: "001"
mnc: "01"
home_public_key: dd9b65af0338cae29cd0f5fd655bd256bcd1db713c48644cf3a3adbfe7277641
lease: 1h0m0s
generation: 1799145535
cores:
- id: 1
  name: ground-1
  kind: ground
  pool:
    first: 100.64.0.1
    size: 1000
  shards:
  - nodes:
    - address: 127.0.0.1:17400
      api: 127.0.0.1:17400
    - address: 127.0.0.1:17401
      api: 127.0.0.1:17401
    - address: 127.0.0.1:17402
      api: 127.0.0.1:17402
- id: 2
  name: ground-2
  kind: ground
  pool:
    first: 100.65.0.1
    size: 1000
  weight: 2
  shards:
  - nodes:
    - address: 127.0.0.1:17403
      api: 127.0.0.1:17403
- id: 3
  name: plane-1
  kind: plane
  shards:
  - nodes:
    - address: 127.0.0.1:17404
      api: 127.0.0.1:17404
    - address: 127.0.0.1:17405
      api: 127.0.0.1:17405
    - address: 127.0.0.1:17406
      api: 127.0.0.1:17406
- id: 4
  name: plane-2
  kind: plane
  shards:
  - nodes:
    - address: 127.0.0.1:17407
      api: 127.0.0.1:17407
- id: 5
  name: gateway
  kind: gateway
  routes:
  - 0.0.0.0/0
  shards:
  - nodes:
    - address: 127.0.0.1:17408
