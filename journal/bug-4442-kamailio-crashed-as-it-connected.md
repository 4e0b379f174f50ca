# 4442: Kamailio crashed as it connected (open)

**Found by** CI, once. `TestTwoStandardUEsCallByNumberThroughKamailioAndHandoversAndATakeover` had no answer to its first REGISTER, since one of Kamailio's processes had died of signal 11. The test passed in the run before, and in five runs after.

**Cause.** It is in Debian's Kamailio. The kernel's log puts the fault in `cdp.so`, in `Process_CEA`. That function finds an AVP of the answer, frees the whole message, and then reads the AVP. The memory is shared. Probably another process reused it in between, since the sample connects to two nodes at once.

**Not fixed.** Baton sends nothing wrong there, as far as was seen. The two connections could begin apart, or the sample could start a CSCF again that has died. Neither was tried, and the test was not changed. So it can fail CI again.
