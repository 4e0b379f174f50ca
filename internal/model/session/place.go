package session

import "fmt"

// CoreID numbers a core from 1, as the federation file does. Zero is no core.
type CoreID uint16

// ShardID names one Raft group: a core and an index within it. Zero is no shard.
type ShardID uint32

// NodeID names one process: a shard and a replica index within it. Zero is no node.
type NodeID uint32

// Shard returns the core's shard with that index.
func (c CoreID) Shard(index int) ShardID { return ShardID(c)<<8 | ShardID(uint8(index)) }

// Core returns the core that s belongs to.
func (s ShardID) Core() CoreID { return CoreID(s >> 8) }

// Valid reports whether s could name a shard: it has a core, and no bits that Core and Node would drop.
func (s ShardID) Valid() bool { return s.Core() != 0 && s == s.Core().Shard(s.Index()) }

// Index returns the position of s in its core.
func (s ShardID) Index() int { return int(uint8(s)) }

// Node returns the shard's replica with that index.
func (s ShardID) Node(replica int) NodeID { return NodeID(s)<<8 | NodeID(uint8(replica)) }

// Shard returns the shard that n belongs to.
func (n NodeID) Shard() ShardID { return ShardID(n >> 8) }

// Core returns the core that n belongs to.
func (n NodeID) Core() CoreID { return n.Shard().Core() }

// Replica returns the position of n in its shard.
func (n NodeID) Replica() int { return int(uint8(n)) }

func (s ShardID) String() string { return fmt.Sprintf("%d.%d", s.Core(), s.Index()) }

func (n NodeID) String() string { return fmt.Sprintf("%v.%d", n.Shard(), n.Replica()) }

// Cell is a patch of ground. Its phones share their coverage.
type Cell uint32

// ShardChoice is the shard of a core that a phone asks for: its index, plus one. Zero leaves the choice to the cores.
type ShardChoice uint8

// Choice returns the ShardChoice that names s.
func (s ShardID) Choice() ShardChoice { return ShardChoice(s.Index() + 1) }
