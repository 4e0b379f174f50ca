# Sealing a whole backup

**Problem.** Only the SIM keys were sealed. IMSIs, numbers and usage were in clear.

| option | verdict |
|---|---|
| A cipher under `secrets/backup.key` | No. The machine that makes backups needs only a token today, and would then hold the key to all of them. |
| `age`, to a new public key | No. Existing federations have no such key, and every machine would need a new file. |
| HPKE to the home key | Chosen. Its public half is in every `federation.yaml`, a restore already needs the private half, and Go's own library has it. |

HPKE labels its key derivation, so sharing the key with SUCIs gives neither an oracle for the other. Anybody who has the public key can make a file that opens,
but cannot make its SIM keys, which stay under the backup key. The price is that billing cannot read a backup's records as they lie; `baton billing recover` prints them.
