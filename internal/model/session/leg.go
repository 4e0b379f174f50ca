package session

// Leg says which of a voice packet's two copies this is. Leg 0 takes the best
// route, as data does. Leg 1 takes one that shares as little with it as can be.
type Leg uint8

// Legs is how many legs a call has.
const Legs = 2
