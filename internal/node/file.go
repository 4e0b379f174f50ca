package node

import (
	"context"
	"log/slog"
	"os"
	"time"

	"baton/internal/model/federation"
)

const rereadEvery = time.Second

// FollowFile adopts each new federation file until ctx ends. A bad one is logged and changes nothing.
func (n *Node) FollowFile(ctx context.Context, path string, log *slog.Logger) {
	var read time.Time
	ticker := time.NewTicker(rereadEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		info, err := os.Stat(path)
		if err != nil || info.ModTime().Equal(read) {
			continue
		}
		read = info.ModTime()
		t, err := federation.Load(path)
		if err == nil {
			err = n.SetTopology(t)
		}
		if err != nil {
			log.Error("keeping the last federation file", "error", err)
		}
	}
}
