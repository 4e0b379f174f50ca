package node

import (
	"fmt"

	"baton/internal/base/shm"
	"baton/internal/network/witness"
)

// mostWitnessBytes is room for thousands of pairs.
const mostWitnessBytes = 1 << 20

// openWitnessMemory is called when a pair first asks this node. It returns nil if there is no shared memory.
func (n *Node) openWitnessMemory(o *Options) witness.Memory {
	path, err := shm.Path(o.File, o.Credentials.Authority.RawSubjectPublicKeyInfo, fmt.Sprintf("%v.witness", n.self))
	if err == nil {
		n.witnessMemory, err = shm.Open(path, mostWitnessBytes)
	}
	if err != nil {
		o.Log.Warn("if it is restarted, it forgets the pairings of its edges", "why", err)
		return nil
	}
	return n.witnessMemory
}

func (n *Node) closeWitnessMemory() error {
	if n.witnessMemory == nil {
		return nil
	}
	return n.witnessMemory.Close(false)
}
