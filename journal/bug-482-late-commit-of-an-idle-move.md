# Bug 482: a late commit of an idle move takes a UE from its call

**Found by** a model that read `spec/edges.pml` for what it assumes. There a target commits only when the UE has come. In an idle move it commits on the source's word, and the UE may never come.

**How it shows.** The target is cut off just after it has had the last state, before its core hears of the commit. That span is 2 ms in the test, where every link takes 2 ms. After 10 s the source takes the UE back, and the UE makes a call there.
When the target is heard again, it wakes its grant and tells the source, which lets go. The call is silent for 2 s. The target then answers under NAS COUNTs that the source has used.

If the cut comes a little later, the session is at a core whose edge nobody can reach. A UE that speaks at the source is then made to register again, and is served after 4 s in a new session.

| option | |
|---|---|
| The source takes a new epoch when it takes an idle UE back, and then ignores that commit | The home's fence decides, as everywhere else. But a cut-off source could not serve the UE at all. |
| The target wakes no grant until the source has answered its commit, or the UE has spoken there | A source that has taken the UE back can refuse. It adds a round trip that nobody hears. If the source dies just then, the UE is rescued when it speaks. The source's answer can be lost as the commit was, and a UE that speaks at a cut-off target still leaves two copies. |

The first was chosen, in a wider form: taking a UE back is a rescue. See [one-sealer.md](one-sealer.md).

**Test.** `TestALateCommitOfAnIdleMoveTakesNoUEFromItsCall`.
