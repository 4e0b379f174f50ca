# Bug 274: a reckoning could pass counts that were still to come

**Found by** a model that wrote `spec/reckonings.pml` from the code. Neither way has been seen with real processes.

**How it shows.** Held prepaid credit is given back, and a count of it arrives afterwards.

**Cause.** There were two.

- A core answered while a draft in its own log had the only copy of a count, because its replicas had been killed. The draft followed up to 12 s later.
- The home asked cores and gateway nodes at once. A node that died after its anchor had answered left its count with that anchor, and its next life answered that it had none.

**Fix.** A core sends ahead the drafts that the home may be waiting for: those of ended epochs, and those with receipts for its subscribers.
The home asks the gateway nodes first, and the cores 2 s after the last has answered. It begins 2 s sooner, so credit comes back as soon as before.

**Cost.** A call between phones has its receipts sent home once more for each round.

**Test.** `TestAReckoningComesBehindTheDraftsThatItsHomeMayBeWaitingFor` and `TestARoundEndsOnlyWhenEveryGatewayNodeAndThenEveryCoreHasAnsweredIt`, and the model's `DRAFTS` and `GATEWAYS_FIRST`.
