# What the gap waits for
