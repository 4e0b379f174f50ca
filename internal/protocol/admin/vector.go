package admin

import "time"

// VectorLifetime is how long the answer to a Vector counts, whether it is a response or an AUTS.
// It outlasts an AMF's five tries of 6 s (T3560, TS 24.501).
const VectorLifetime = 40 * time.Second
