# A revocation reaches every node, or says that it has not

## The problem

`token revoke` edited a file and told the operator to copy it. On a machine that missed the copy the token deleted a subscriber, and `status` said that all was well.
A stolen node that was revoked and renewed kept the storage key and the API key that the thief had.

## Tokens

| option | verdict |
|---|---|
| Keep tokens in the homes' replicated state | Planes check tokens too, and must answer while cut off. A closed or stalled home would lock the operator out of `status`. |
| Put them in the federation file | Every token would be a revision of that file, which gateways and phones must then be given. |
| Offer the signed list to each node, as the federation file is | Chosen. A revision in the list keeps a stale copy from reviving a token. |

A node that is down during a revocation takes the token again when it returns, until `baton apply` or a copy reaches it. `revoke` exits 1 and names it, and `status` reports it. Nodes do not pass tokens among themselves.

## Keys

A new storage key alone would have meant an empty disk, and a plane whose three nodes are all renewed would lose its outbox. So the node keeps its former keys for reading, and seals only under the new one.
The thief already has whatever the old key sealed.

A new API key is worth nothing while the old certificate is good. Certificates now carry the credentials' serial, and the CLI refuses a lower one. Nodes that an earlier release renewed still have their first certificate,
so the file says for each node whether the serial covers it.
