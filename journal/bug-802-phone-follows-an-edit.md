# Bug 802: a phone followed an edit by hand that the nodes ignored

**How it showed.** The case of [bug 191](bug-191-commands-that-stop-a-shard.md) saves new ports for a plane's nodes in `federation.yaml`, and applies nothing. The nodes ran on, but a `baton phone` that shared the directory lost its call for good.

**Cause.** When nodes and gateways began to refuse every edit by hand, the older check of such edits was deleted. The phone had used it too, and was not given the new rule.

**Fix.** A phone refuses a file on its machine that has the revision in force, and differs.

**Test.** `TestAPhoneFollowsNoEditByHand`.
