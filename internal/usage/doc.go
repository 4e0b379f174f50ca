// Package usage has no code of its own. It follows a count of bytes to the bill, through the packages that have a part in that.
// example_test.go runs the same stages, with the real code of each.
//
// A count (session.Count) is a running total, kept by the last receiver of the bytes: the phone for the downlink, and a gateway
// node or another phone for the uplink. So only delivered bytes are billed. Each stage keeps a count until the next has saved it,
// and merges two readings of one count by taking the greater. So a count may be lost, repeated or overtaken at any stage, and its
// bytes are still billed once.
//
//	stage          what it does                                        where                           until
//	1 phone        counts, and repeats its reports                     phone/usage.go                  a core answers Counted
//	2 replica      merges the reports into a reading                   usage/meter/meter.go            it proposes the reading
//	3 serving log  dates the reading, and queues it for the home       control/serving/reading.go      the home acknowledges it
//	4 home log     checks the sender's warrant, and merges the count   control/home/counts.go          no core can have another
//	               into the session's tab; takes the rise from the     usage/billing/tabs.go
//	               balance
//	5 ledger       gathers the rises into records, in order            usage/billing/unrecorded.go     every consumer has them
//	6 consumer     stores each record once, in files or PostgreSQL     usage/charging/consumer.go
//
// There are two other ways in, both at stage 4. A gateway node sends its counts straight to the home (gateway/counts.go), and a
// phone that no core serves has any core relay its own (phone/late.go, control/home/late.go).
//
// Counts of an IMS session take the same way, and only sort bytes into rating groups at stage 5 (usage/billing/ims.go).
//
// Prepaid credit cannot wait for all that. The phone stops itself (phone/wallet.go), its replicas stop one that lies
// (usage/meter/credit.go), and the home keeps back what an ended session may yet be billed (control/home/hold.go).
package usage
