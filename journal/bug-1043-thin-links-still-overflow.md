# Bug 1043: a thin link still overflows before it is measured (open)

**Found by** a model that traced tests which passed by luck. This is what bugs [1041](bug-1041-second-legs-overfill-thin-links.md) and [1042](bug-1042-second-legs-come-back-late.md) left.
