# Bug 404: one `amf` token gets keys in the name of any serving network

**Found by** a model that compared the interfaces with TS 33.501 clause 6.1.2.

**Cause.** The home refused only its own name. So one partner could get keys with which to pose as another to a phone.

**Fix.** A token lists its networks. A new one that is given none gets no keys, and `baton token bind` sets the list without a new secret. The list is in the tokens' digest, so `status` notices a node that lacks it.

Tokens from before level 4 keep working for any other network. Ending them at `finalise` would cut every partner off, and only the operator knows whose they are. `finalise` names each. The key cannot be written earlier, since cd0bc24 refuses a file that has it.

**Test.** `TestAnAMFTokenGetsKeysOnlyInTheNamesOfItsOwnNetworks`.
