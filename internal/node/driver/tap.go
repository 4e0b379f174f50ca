package driver

import (
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
)

// Tap shows the simulation what passes through the packet loop, where the wire shows only ciphertext.
// Its methods must not keep a frame.
type Tap interface {
	// Ordered comes on the control loop, when the log gives out a session.
	Ordered(h *serving.Held)
	// Held and Routed come just before the packet path is told.
	Held(h *serving.Held)
	Routed(r *anchor.Route)
	// FrameArrived comes just before the packet path takes the frame, and reports whether it is to.
	FrameArrived(from session.NodeID, frame []byte) bool
	// Links returns what the packet path is to send its frames through, in place of the mesh.
	Links(m leg.Mesh) leg.Mesh
	MessageSent(to session.NodeID, msg []byte)
	// MessageArrived reports whether the control loop is to have the message.
	MessageArrived(from session.NodeID, msg []byte) bool
}
