// Package phone is the phone's side of the access protocol, as a pure state machine: no clock, socket or goroutine.
//
// A Beam holds any number of phones behind one socket, and hands each call, datagram and timer to one of them. Each phone has its
// own keys and a single radio. Its procedures are, in the order of a session's life:
//
//	attach.go                     5G-AKA
//	packet.go, downlink.go        a packet's way up, and down
//	legs.go, contact.go           the choice of replicas, and probes of them
//	plan.go, trial.go, transfer.go   a handover: when to ask, the trial of the target's radio, the ticket
//	leave.go, search.go           leaving a core that has failed, and resuming at another
//	detach.go                     the end
//	relayed.go, handover.go       what differs for a standard UE, whose phone an edge runs
//
// The rest is in parts. Each has its own state and invariants, and only its own methods change it (test/layout checks that).
//
//	one for each Beam    monitor          what has been heard of each replica
//	                     heartbeat        whether an edge may have missed a word from its core
//	                     timers           when each phone is next stepped
//	                     unwritten        packets that the user has yet to write
//	                     changedBooks     books that an edge has yet to store
//	one for each phone   usageReporter    running counts, until they are saved
//	                     recordQueue      usage records, likewise
//	                     troubleQueue     silences and refusals, until a core has noted them
//	                     reportWindow     the limit on downlink that no core has been told of
//	one for each session wallet           the profile, the credit and the open uplink
//	                     sources          the flows of the downlink, which drop copies
//	                     strangerFilter   the limit on unsolicited traffic
//	                     recent           the retransmission buffer
package phone
