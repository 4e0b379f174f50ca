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
	Format        int           `yaml:"format"`
	Revision      uint64        `yaml:"revision,omitempty"` // counts the steps that `baton apply` has taken
	Level         level.Level   `yaml:"level,omitempty"`    // see LevelInForce. Only `baton upgrade finalise` raises it.
	MCC           string        `yaml:"mcc"`
	MNC           string        `yaml:"mnc"`
	HomePublicKey string        `yaml:"home_public_key"`         // X25519, in hex, for SUCI profile A
	AuthorityKey  string        `yaml:"authority_key,omitempty"` // a pki.PublicKey, by which phones check later revisions. It is written from level 4 on.
	Lease         time.Duration `yaml:"lease"`
	Bundle        time.Duration `yaml:"bundle,omitempty"`     // how long frames wait to share a datagram (default DefaultBundle)
	Unmarked      bool          `yaml:"unmarked,omitempty"`   // nodes and gateways send every datagram with DSCP 0
	Generation    int64         `yaml:"generation,omitempty"` // see NewGeneration
	Orbit         *orbit.Config `yaml:"orbit,omitempty"`      // nil: the planes have no modelled orbits
	Access        Access        `yaml:"access,omitempty"`     // what edges tell gNBs and UEs
	Destinations  Destinations  `yaml:"destinations,omitempty"`
	Partners      []Partner     `yaml:"partners,omitempty"`
	Restore       Restore       `yaml:"restore,omitempty"`
	// FormerPools are those of a restored federation's forerunners. Only `baton init --from-backup` goes by them.
	FormerPools []FormerPool `yaml:"former_pools,omitempty"`
	// TopUpsKnownFrom is set after restoring a backup that had no top-ups' keys. An earlier payment may have been credited already.
	TopUpsKnownFrom time.Time    `yaml:"top_ups_known_from,omitempty"`
	Credentials     []Credential `yaml:"credentials,omitempty"` // written by `baton credentials`
	Cores           []Core       `yaml:"cores"`
	Layout          *Layout      `yaml:"layout,omitempty"` // written by `baton apply`, once the federation has grown
}

// Restore is set in a federation that was made from a backup.
type Restore struct {
	Backup string `yaml:"backup"` // the id of the backup that it may load
	// LostSeconds is for how long its forerunners ran with no backup of it. Every
	// subscriber's SQN, epoch and profile version start above what that time could use.
	LostSeconds uint64 `yaml:"lost_seconds"`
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
	ID        session.CoreID `yaml:"id"`
	Name      string         `yaml:"name"`
	Kind      Kind           `yaml:"kind"`
	Pool      Pool           `yaml:"pool,omitempty"`                    // ground: the addresses that it anchors
	MorePools []Pool         `yaml:"more_pools,omitempty"`              // ground: further such addresses
	Weight    int            `yaml:"weight,omitempty" number:"nonzero"` // ground: its share, as a home, of every pool (default 1)
	Routes    []netip.Prefix `yaml:"routes,omitempty"`                  // gateway: the destinations behind it
	Retire    bool           `yaml:"retire,omitempty"`                  // plane or ground: asks `baton apply` to retire it
	Edge      *EdgeConfig    `yaml:"edge,omitempty"`                    // edge: its core and its gNBs
	// SubscribersAt names the ground cores and shards among which `baton apply` is to share this core's subscribers (default: where they are).
	SubscribersAt []string `yaml:"subscribers_at,flow,omitempty"`
	// AddressesAt does the same for the shards that are to anchor the addresses of this core's pools.
	AddressesAt []string `yaml:"addresses_at,flow,omitempty"`
	// OrbitalPlane is where a plane flies, from 1, in a sky with shells or real satellites (default: the first that is vacant).
	OrbitalPlane int `yaml:"orbital_plane,omitempty"`
	// Capacity bounds the calls that a plane or a ground core admits.
	Capacity Capacity `yaml:"capacity,omitempty"`
	Shards   []Shard  `yaml:"shards,omitempty"`
}

// Pool is a run of addresses.
type Pool struct {
	First netip.Addr `yaml:"first"`
	Size  uint32     `yaml:"size"`
}

// Shard lists the replicas of one Raft group.
type Shard struct {
	Nodes []Node `yaml:"nodes,omitempty"`
	// Retire asks `baton apply` to retire a shard. It then loses its nodes, and keeps its place, since that is its name.
	Retire bool `yaml:"retire,omitempty"`
}

// Node says where one process is reached, and where it listens if that differs.
type Node struct {
	Address netip.AddrPort `yaml:"address"`          // UDP: other nodes and phones
	Host    string         `yaml:"-"`                // the name that Address was resolved from, if any
	Listen  netip.Addr     `yaml:"listen,omitempty"` // behind NAT: the machine's own address
	API     string         `yaml:"api,omitempty"`    // TCP host:port: operators and monitoring
	Site    string         `yaml:"site,omitempty"`   // ground and gateway: the building that it is in (ground default: the core's name)
	Retire  bool           `yaml:"retire,omitempty"` // gateway and edge: it is out of service. It keeps its place, since that is its name.
	// Incarnation counts the node's moves. Its shard refuses a process that has a lower one.
	Incarnation uint32 `yaml:"incarnation,omitempty"`
	// MovedFrom is where the node was until `baton repair` moved it, and where `baton repair --return` puts it back.
	MovedFrom *Node `yaml:"moved_from,omitempty"`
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
