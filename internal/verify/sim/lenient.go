package sim

import "os"

// lenient keeps the allowances that the product needs until receivers acknowledge. BATON_STRICT=1 takes them away.
var lenient = os.Getenv("BATON_STRICT") == ""
