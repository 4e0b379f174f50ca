package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

const maxPageBytes = 16 << 20

// Backup is a backup whose files have been checked against its manifest.
type Backup struct {
	Manifest
	Topology *federation.Topology // of the federation that it was taken from
	dir      string
}

// Open reads a backup's manifest, and checks that every file is there and undamaged.
func Open(dir string) (*Backup, error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a finished backup: %w", dir, err)
	}
	b := &Backup{dir: dir}
	if err := json.Unmarshal(text, &b.Manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, manifestFile), err)
	}
	if b.Format != format {
		return nil, fmt.Errorf("backup format %d is unknown; this build reads format %d", b.Format, format)
	}
	if err := b.verify(federation.FileName); err != nil {
		return nil, err
	}
	if b.Topology, err = federation.Load(filepath.Join(dir, federation.FileName)); err != nil {
		return nil, err
	}
	for _, home := range b.Topology.GroundShards {
		name := b.Topology.ShardName(home)
		if err := errors.Join(b.verify(name+subscribersExt), b.verify(name+recordsExt)); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Backup) verify(name string) error {
	file, err := os.Open(filepath.Join(b.dir, name))
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	if err == nil && hex.EncodeToString(hash.Sum(nil)) != b.SHA256[name] {
		err = fmt.Errorf("%s is damaged: its hash is not the manifest's", file.Name())
	}
	return errors.Join(err, file.Close())
}

// pages calls each with every page of one home shard's subscribers.
func (b *Backup) pages(home session.ShardID, each func([]model.Provisioned) error) error {
	file, err := os.Open(filepath.Join(b.dir, b.Topology.ShardName(home)+subscribersExt))
	if err != nil {
		return err
	}
	return errors.Join(readPages(bufio.NewReader(file), each), file.Close())
}

func readPages(r io.Reader, each func([]model.Provisioned) error) error {
	for {
		var size uint32
		if err := binary.Read(r, binary.BigEndian, &size); err != nil {
			return fmt.Errorf("the subscribers end before their last page: %w", err)
		}
		if size > maxPageBytes {
			return fmt.Errorf("a page of subscribers claims %d bytes", size)
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		var page model.SubscriberPage
		if err := model.Decode(body, &page); err != nil {
			return err
		}
		if err := each(page.Subscribers); err != nil || page.End {
			return err
		}
	}
}
