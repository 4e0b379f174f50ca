package shard

import "baton/internal/base/wire"

// MessagesIn returns what a message between shards holds, for an onlooker. One between replicas holds nothing.
func MessagesIn(msg []byte) (list []wire.Coder) {
	if len(msg) == 0 || msg[0] != formatShard {
		return nil
	}
	c := wire.Reader(msg[1:])
	for m := messages.Read(&c); m != nil; m = messages.Read(&c) {
		list = append(list, m)
	}
	return list
}
