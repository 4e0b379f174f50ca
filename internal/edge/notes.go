package edge

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A note is what one edge says to another. The proxy carries it, unread, over the mesh. In a handover within one edge it is
// passed by a call, so both kinds of handover are one procedure.
var notes = wire.NewUnion(&requestNote{}, &readyNote{}, &failureNote{}, &statusNote{}, &forwardedNote{}, &idleNote{}, &fetchNote{}, &holderNote{}, &pageNote{}, &challengeNote{}, &answerNote{}, &crossedNote{}, &smsAnswerNote{}, &successorNote{}, &dismissalAsk{}, &dismissalNote{}, &missedNote{}, &keptNote{})

// requestNote asks the target side to prepare a gNB. The context already has the next hop's key.
type requestNote struct {
	context   context
	moving    session.Networks // the sessions that have resources at the source
	gnb       n2.GNBID
	cause     n2.Cause
	container []byte
	// coveredFor is what is left of the window in which the UE moves, or zero. So long the source's core is its refuge.
	coveredFor time.Duration
	direct     bool // forwarded packets go straight from gNB to gNB
	needsPlace bool // for its call
}

// readyNote says that the gNB is prepared.
type readyNote struct {
	notAdmitted session.Networks
	forwarding  []n2.SessionForwarding
	container   []byte
	noPlace     bool // for the call
}

// failureNote says that the gNB will not be prepared.
type failureNote struct{ cause n2.Cause }

// statusNote carries the source gNB's PDCP counts.
type statusNote struct{ container []byte }

// crossedNote carries a request for a session that has crossed Handover Command, still sealed. spec/crossings.pml is the model.
type crossedNote struct{ pdu []byte }

// forwardedNote carries a GTP-U datagram from the source gNB, for one of the target gNB's forwarding tunnels.
type forwardedNote struct {
	teid     n2.TEID
	datagram []byte
}

// missedNote carries a voice frame that the source gNB has forwarded, below level 7.
type missedNote struct {
	network session.Network
	packet  []byte
}

// idleNote offers an idle UE.
type idleNote struct {
	context context
	idleFor time.Duration
}

// fetchNote asks who sent the first message of a connection.
type fetchNote struct {
	conn     n2.AMFID
	round    int
	name     n2.TMSI
	pdu      []byte
	orphaned bool // the edge that has the UE is out of reach, so a copy is wanted
}

// holderNote answers it. An edge that holds the UE has begun to move it, or to challenge it.
type holderNote struct {
	conn   n2.AMFID
	round  int
	holds  bool
	left   bool           // it answers no question: the UE has gone to a third edge since the last answer
	named  bool           // it has a UE under that name, whether or not it gives that up. It says so from level 7.
	copyOf session.NodeID // the edge from which it has a copy of the UE, or zero
}

// challengeNote has the edge that asked put a challenge to the stranger.
type challengeNote struct {
	conn       n2.AMFID
	ksi        uint8
	rand, autn [16]byte
}

// answerNote carries the stranger's answer back.
type answerNote struct {
	fetchNote
	rand [16]byte // of the one challenge that it can be an answer to, or zero. Its holder may have drawn another since.
}

// pageNote asks for a UE to be paged, under each name that it may have.
type pageNote struct {
	name, formerName n2.TMSI
	ending           bool // it is to be deregistered
}

func (n *idleNote) Code(c *wire.Codec) {
	n.context.Code(c)
	wire.Int(c, &n.idleFor)
}

func (n *fetchNote) Code(c *wire.Codec) {
	wire.Int(c, &n.conn)
	wire.Int(c, &n.round)
	wire.Int(c, &n.name)
	c.Bytes(&n.pdu)
	c.Bool(&n.orphaned)
}

func (n *holderNote) Code(c *wire.Codec) {
	wire.Int(c, &n.conn)
	wire.Int(c, &n.round)
	c.Flags(&n.holds, &n.left, &n.named)
	wire.Int(c, &n.copyOf)
}

func (n *challengeNote) Code(c *wire.Codec) {
	wire.Int(c, &n.conn)
	wire.Int(c, &n.ksi)
	c.Fixed(n.rand[:])
	c.Fixed(n.autn[:])
}

func (n *answerNote) Code(c *wire.Codec) {
	n.fetchNote.Code(c)
	c.Fixed(n.rand[:])
}

func (n *pageNote) Code(c *wire.Codec) {
	wire.Int(c, &n.name)
	wire.Int(c, &n.formerName)
	c.Bool(&n.ending)
}

func (n *requestNote) Code(c *wire.Codec) {
	n.context.Code(c)
	wire.Int(c, &n.moving)
	wire.Int(c, &n.gnb)
	codeCause(c, &n.cause)
	c.Bytes(&n.container)
	wire.Int(c, &n.coveredFor)
	c.Bool(&n.direct)
	c.Bool(&n.needsPlace)
}

func (n *readyNote) Code(c *wire.Codec) {
	wire.Int(c, &n.notAdmitted)
	wire.List(c, &n.forwarding, func(f *n2.SessionForwarding, c *wire.Codec) {
		wire.Int(c, &f.ID)
		codeTunnel(c, &f.Tunnel)
		wire.Int(c, &f.Flows)
		wire.List(c, &f.DRBs, func(d *n2.DRBForwarding, c *wire.Codec) {
			wire.Int(c, &d.DRB)
			codeTunnel(c, &d.Tunnel)
		})
	})
	c.Bytes(&n.container)
	c.Bool(&n.noPlace)
}

func (n *failureNote) Code(c *wire.Codec) { codeCause(c, &n.cause) }
func (n *crossedNote) Code(c *wire.Codec) { c.Bytes(&n.pdu) }
func (n *statusNote) Code(c *wire.Codec)  { c.Bytes(&n.container) }

func (n *forwardedNote) Code(c *wire.Codec) {
	wire.Int(c, &n.teid)
	c.Bytes(&n.datagram)
}

func (n *missedNote) Code(c *wire.Codec) {
	wire.Int(c, &n.network)
	c.Bytes(&n.packet)
}

func codeCause(c *wire.Codec, cause *n2.Cause) {
	wire.Int(c, &cause.Group)
	wire.Int(c, &cause.Value)
}

func codeTunnel(c *wire.Codec, t *n2.Tunnel) {
	codeAddress(c, &t.Addr)
	wire.Int(c, &t.TEID)
}

// noted takes a note from the other side of a UE's handover.
func (e *Edge) noted(u *ue, note wire.Coder) {
	switch note := note.(type) {
	case *readyNote:
		e.commandInTurn(u, note)
	case *statusNote:
		if c := u.target(); c != nil && c.hasRANID {
			e.send(c, &n2.DownlinkRANStatusTransfer{IDs: c.IDs, Container: note.container})
		}
	case *crossedNote:
		e.takeCrossed(u, note.pdu)
	case *smsAnswerNote:
		e.smsf.takeLateAnswer(u, note.container)
	case *forwardedNote:
		e.deliverForwarded(u, note)
	case *missedNote:
		e.deliverAsNew(u.target(), note.network, true, note.packet)
	}
}
