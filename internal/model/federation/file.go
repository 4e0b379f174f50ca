// Package federation reads the federation file and answers who is where:
// which shard holds a subscriber, serves a session or anchors an address.
package federation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/level"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// Format is the version of the federation file that this build reads.
const Format = 1

// FileName is the federation file's name in a federation's directory.
const FileName = "federation.yaml"

// DefaultBundle and MaxBundle concern File.Bundle. A longer wait costs delay and saves processor time: 3 ms in place
// of 1 halves the turns of a node that has few packets, and adds 1 ms to a frame at each hop. The default is short because a node lengthens
// its own turns once it is busy. Raise it where many lightly loaded nodes share machines, or datagrams are dear. See journal/turns.md.
const (
	DefaultBundle = time.Millisecond
	MaxBundle     = 5 * time.Millisecond
)

// File is the federation file. It holds no secrets.
//
// Unmarked spares a network that drops or polices marks the loss by which that is noticed. It is off because
// marks let routers send voice and signalling first. Turn it on when `status` warns of mark_dropped. See journal/marks.md.
type File struct {
	Format          int               `yaml:"format"`                       // the version of this format, which is 1
	Revision        uint64            `yaml:"revision,omitempty"`           // counts the steps that `baton apply` has taken; not to be edited
	Level           level.Level       `yaml:"level,omitempty"`              // the version of stored data and messages that is in force; only `baton upgrade finalise` raises it
	MCC             string            `yaml:"mcc"`                          // the mobile country code
	MNC             string            `yaml:"mnc"`                          // the mobile network code, of 2 or 3 digits
	HomePublicKey   string            `yaml:"home_public_key"`              // the X25519 key with which SIMs conceal their IMSI (SUCI profile A), in hex; written by `baton init`
	AuthorityKey    string            `yaml:"authority_key,omitempty"`      // the public key by which phones check later revisions; written by Baton
	Lease           time.Duration     `yaml:"lease"`                        // how long a core keeps serving after it is cut off from the ground, such as 60s
	Bundle          time.Duration     `yaml:"bundle,omitempty"`             // how long packets wait to share a datagram, up to 5ms; longer saves processor time (default 1ms)
	Unmarked        bool              `yaml:"unmarked,omitempty"`           // true has nodes and gateways send every datagram with DSCP 0
	Generation      int64             `yaml:"generation,omitempty"`         // sets this federation's charging records apart from any other's; written by `baton init`
	Orbit           *orbit.Config     `yaml:"orbit,omitempty"`              // the constellation; without one, coverage plans come through the API
	Access          Access            `yaml:"access,omitempty"`             // what edges tell gNBs and UEs
	Destinations    Destinations      `yaml:"destinations,omitempty"`       // the addresses that count as emergency, free or voice
	Partners        []Partner         `yaml:"partners,omitempty"`           // up to 64 carriers whose subscribers may roam here
	Restore         Restore           `yaml:"restore,omitempty"`            // the backup that the federation was made from; written by `baton init --from-backup`
	FormerPools     []FormerPool      `yaml:"former_pools,omitempty"`       // addresses that phones of an earlier federation may still hold; written by `baton init --from-backup`
	FormerIMSRanges []FormerIMSRanges `yaml:"former_ims_ranges,omitempty"`  // the earlier addresses of IMS and emergency sessions, by which old records are read; written by Baton
	TopUpsKnownFrom time.Time         `yaml:"top_ups_known_from,omitempty"` // set after restoring a backup that had no top-ups' keys; an earlier payment is refused, since it may have been credited already
	Credentials     []Credential      `yaml:"credentials,omitempty"`        // the nodes that have been revoked or renewed; written by `baton credentials`
	Cores           []Core            `yaml:"cores"`                        // every core, in the order of their ids
	Layout          *Layout           `yaml:"layout,omitempty"`             // which shards hold which subscribers and addresses; written by `baton apply`, and not to be edited
}

// Restore is set in a federation that was made from a backup.
type Restore struct {
	Backup string `yaml:"backup"` // the id of the backup that it may load
	// LostSeconds is for how long its forerunners ran with no backup of it. Every
	// subscriber's SQN, epoch and profile version start above what that time could use.
	LostSeconds uint64 `yaml:"lost_seconds"`
	// RanSeconds is from the backup until the old federation stopped, with no margin. Texts have used up that much of their validity. It came with level 5.
	RanSeconds uint64 `yaml:"ran_seconds,omitempty"`
	// StartsClosed has the homes serve nobody until the backup is loaded. Federations that earlier releases restored lack it.
	StartsClosed bool `yaml:"starts_closed,omitempty"`
}

// FormerPool is addresses that phones of an earlier federation may hold until some time.
type FormerPool struct {
	Pool  Pool      `yaml:"pool"`
	Until time.Time `yaml:"until"`
}

// Kind says which roles a core has.
type Kind string

// The kinds of core.
const (
	Ground  Kind = "ground"  // home, anchor and serving
	Plane   Kind = "plane"   // serving only
	Gateway Kind = "gateway" // the anchors' door to the data network; holds no state
	Edge    Kind = "edge"    // the gNBs' door to one core; keeps no log
	Retired Kind = "retired" // was a plane; it has no nodes, and keeps its id and name from being used again
)

// Core describes one core. Cores are numbered from 1 in file order, so new ones go last.
type Core struct {
	ID            session.CoreID `yaml:"id"`                                // its place in the list, from 1
	Name          string         `yaml:"name"`                              // the first part of the names of its shards and nodes
	Kind          Kind           `yaml:"kind"`                              // ground, plane, gateway or edge; `baton apply` writes retired
	Pool          Pool           `yaml:"pool,omitempty"`                    // ground: the phones' addresses that it anchors
	MorePools     []Pool         `yaml:"more_pools,omitempty"`              // ground: a list of further pools
	Weight        int            `yaml:"weight,omitempty" number:"nonzero"` // ground: its subscribers' share of every pool (default 1)
	Routes        []netip.Prefix `yaml:"routes,omitempty"`                  // gateway: the prefixes that lie behind it, such as 0.0.0.0/0
	Retire        bool           `yaml:"retire,omitempty"`                  // plane or ground: true asks `baton apply` to retire it
	Edge          *EdgeConfig    `yaml:"edge,omitempty"`                    // edge: its core and its gNBs
	SubscribersAt []string       `yaml:"subscribers_at,flow,omitempty"`     // ground: the cores and shards among which `baton apply` is to share this core's subscribers (default: where they are)
	AddressesAt   []string       `yaml:"addresses_at,flow,omitempty"`       // ground: the cores and shards that are to anchor the addresses of this core's pools (default: where they are)
	OrbitalPlane  int            `yaml:"orbital_plane,omitempty"`           // plane: where it flies, from 1, in a sky with shells or real satellites (default: the first that is vacant)
	Capacity      Capacity       `yaml:"capacity,omitempty"`                // plane, ground or gateway: the limits by which it admits calls
	Shards        []Shard        `yaml:"shards,omitempty"`                  // up to 256 groups of replicas, named by their place in the list, from 0
}

// Pool is a run of addresses.
type Pool struct {
	First netip.Addr `yaml:"first"` // the first IPv4 address
	Size  uint32     `yaml:"size"`  // how many addresses there are; none may be a node's
}

// Shard lists the replicas of one Raft group.
type Shard struct {
	Nodes  []Node `yaml:"nodes,omitempty"`  // its 1 to 7 replicas, named by their place in the list, from 0
	Retire bool   `yaml:"retire,omitempty"` // true asks `baton apply` to retire it; it then loses its nodes, and keeps its place, since that is its name
}

// Node says where one process is reached, and where it listens if that differs.
type Node struct {
	Address     netip.AddrPort `yaml:"address" written:"text"` // the UDP host:port at which other nodes and phones reach it; a host name is looked up every 10 s, and its lowest IPv4 address is used
	Host        string         `yaml:"-"`                      // the name that Address was resolved from, if any
	Listen      netip.Addr     `yaml:"listen,omitempty"`       // behind 1:1 NAT: the machine's own address; the NAT must also work from behind it
	API         string         `yaml:"api,omitempty"`          // the TCP host:port of its HTTP API, which has TLS unless it is on loopback
	Site        string         `yaml:"site,omitempty"`         // ground and gateway: the building that it is in (ground default: the core's name)
	Retire      bool           `yaml:"retire,omitempty"`       // gateway and edge: true takes it out of service; it keeps its place, since that is its name
	Incarnation uint32         `yaml:"incarnation,omitempty"`  // counts the node's moves, so that its shard can refuse an earlier process; written by `baton apply`
	MovedFrom   *Node          `yaml:"moved_from,omitempty"`   // where it was until `baton repair` moved it, and where `baton repair --return` puts it back
}

// Load reads and checks a federation file, and looks up its names. A node whose name does not resolve is at Nowhere.
func Load(path string) (*Topology, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t, err := Parse(path, text)
	if err == nil {
		t, _ = t.Resolve(context.Background(), net.DefaultResolver, t)
	}
	return t, err
}

// Parse is Load for text in memory, and looks up no name.
func Parse(path string, text []byte) (t *Topology, err error) {
	var f File
	err = yamlfile.Decode(path, text, &f, func() (err error) {
		t, err = New(f)
		if err != nil {
			return err
		}
		_, err = f.Sky()
		return yamlfile.At(err, "orbit")
	})
	if err != nil {
		return nil, err
	}
	return t, nil
}

// Digest is the same for two files if they say the same.
func (f *File) Digest() string {
	text, _ := yamlfile.Encode(f) // a File always encodes
	return DigestOf(text)
}

// DigestOf is Digest for a file that is encoded already.
func DigestOf(text []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(text)) }

// Save writes the file, replacing any old one in a single step.
func (f *File) Save(path string) error { return yamlfile.Save(path, f, 0o644) }
