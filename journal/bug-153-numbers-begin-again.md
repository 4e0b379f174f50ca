# Bug 153: a moved subscriber's numbers began again

**Found by** models testing the owners and bills, the clients, and a record under load.

**How it showed.** A subscriber was deleted and created at another home. Its SQNs, epochs and profile versions were issued again, and a prepaid one was "out of credit" for good.

**Cause.** The new home began them at zero, and the phone took a credit version that it had seen for the old balance.

**Fix.** A create reads what each former home remembers, and starts above it. That came with the work on bugs 71 to 126. Since bug 150 it is read after the claim, so no rival can have used more meanwhile.

**Cost.** None.

**Test.** `TestASubscribersNumbersGoOnAtItsNextHome`.
