# Bug 853: an allowance seemed to be counted twice

**Found by** a model that followed the guide to provisioning. A subscriber with 7 GB of credit and an allowance of 10 GB showed `17,000,000,000 bytes prepaid`, and the 10 GB on another line. That reads as 27 GB.

**Cause.** A prepaid balance includes the allowance and the bundles. The figures were right, and nothing said that one holds the other.

**Fix.** The balance says how much of it is in the allowance and bundles. Printing only the 7 GB would have disagreed with `balance_bytes` in the API.

**Test.** `TestABalanceSaysHowMuchOfItExpires`.
