# What once made bills wrong: three gateway nodes on one route that are stopped and killed, legs and sites that differ in delay,
# a radio that reorders, many senders to one phone, and senders above their plan's rate. No packet may double, and no byte be billed wrongly.
seed: 3
federation: {ground: 3, planes: 2, gateways: 3}
phones:
  - {name: gulf, count: 2000, at: plane-1, calls: 8%, local_calls: 2%, data: 40%, data_to_phone: 20%, prepaid: 50%}
run_for: 30s
events:
  - {at: 0s, degrade: {a: plane-1, node: any, b: phones, delay: 70ms}}
  - {at: 0s, degrade: {a: site-2, b: gateway, delay: 40ms}}
  - {at: 0s, degrade: {a: planes, b: phones, reorder: 5%}}
  - {at: 1s, replan: {share: 50%, rate: 16kbit}}
  - {at: 2s, credit: {share: 20%, bytes: 100000}}
  - {at: 3s, for: 4s, stop_gateway: {node: 0}}
  - {at: 9s, for: 3s, kill_gateway: {node: 1}}
  - {at: 14s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {when: {moved: 5%}, for: 2s, kill_gateway: {node: 0}}
  - {at: 22s, for: 4s, stop_gateway: {node: 2}}
expect:
  calls.dropped: {max: 0}
  frames.duplicated: {max: 0}
  data.duplicated: {max: 0}
  handovers.stranded: {max: 0}
