# Bug 402: phones reached the gateway's machine, and private networks

**How it showed.** By reading: the gateway refused only the nodes' addresses. With the default route, a phone could send to the machine's SSH, to a management network and to a cloud's metadata service, unless the operator had copied the manual's firewall.

**Fix.** Those are closed unless a route or `--reach` names them (`gateway/egress/policy.go`). The kernel says which addresses are the machine's, so one that is added later is closed too.

| choice | why |
|---|---|
| `0.0.0.0/0` names nothing, and nor does a route that is wider than a private network | Nobody who writes it means the metadata service. |
| A route for a network does not open the machine's own address on that link | An operator who routes the IMS's subnet does not mean the gateway's SSH. An address on loopback is there to be served, so its network is enough. |
| The check is in the gateway, and not in its table of nftables | A packet that the kernel drops has been billed, and `flush ruleset` would open everything. |
| A closed address that is translated to an open one is open | The operator has named it, and the packet never goes to a private network. That is bug 338's case. |

**Cost.** A gateway that served a private network or an address on loopback under `0.0.0.0/0` needs a route or the flag. A private route that `apply` adds is closed until the gateway has the new file.

**Tests.** `TestAPacketIsAdmittedOnlyIfItMayAndWillGetOut`, and with real processes `TestAGatewayBillsWhatArrivesBesideATranslationWithNoState`.
