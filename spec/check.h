/* What every model shares. */

/* A model declares each rule as "#define R_NAME number", with the promise that
 * its loss breaks in a comment. Compiling with -DDROP=R_NAME leaves it out. */
#ifndef DROP
#define DROP 0
#endif
#define KEPT(rule) (DROP != rule)

/* Each promise is a bit that stays false, so that Spin's error names it. */
#define promise(name, holds) if :: !(holds) -> assert(name) :: else fi

#define when(condition, action) if :: condition -> action :: else fi
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define BIT(n) (1 << (n))

/* Time passes in ticks. */
#define older(age, limit) when(age < limit, age++)
#define shorter(left) when(left > 0, left--)
