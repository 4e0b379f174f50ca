package backup

import (
	"bufio"
	"crypto/hmac"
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
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

const maxPageBytes = 16 << 20

// Backup is a backup whose files have been checked against its manifest.
type Backup struct {
	Manifest
	Contents
	Topology *federation.Topology // of the federation that it was taken from
	dir      string
	homeKey  [32]byte
	recalled []forerunner
	// anyPoolHeld says that a federation of which there is no word may have run since the backup.
	anyPoolHeld bool
}

// Keys open a backup.
type Keys struct {
	Home, Backup [32]byte
	// TrustUnsigned is the operator's word for a backup of an earlier release, which anybody could have made.
	TrustUnsigned bool
}

// Open reads a backup's manifest, and checks that the keys' homes signed it, and that every file is there and undamaged.
func Open(dir string, keys Keys) (*Backup, error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a finished backup: %w", dir, err)
	}
	b := &Backup{dir: dir, homeKey: keys.Home}
	if err := json.Unmarshal(text, &b.Manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, manifestFile), err)
	}
	switch {
	case b.Format < clearFormat || b.Format > format:
		err = fmt.Errorf("backup format %d is unknown; this build reads formats up to %d", b.Format, format)
	case b.Format == format && !hmac.Equal(b.Signature, admin.SignBackup(keys.Backup, b.digest())):
		err = fmt.Errorf("%w, or its %s has been changed", errWrongKeys, manifestFile)
	case b.Format != format && !keys.TrustUnsigned:
		err = fmt.Errorf("%s is a backup of an earlier release, which signed none, so anybody who has the federation file could have made it; "+
			"if you know where it has been, give --trust-unsigned", dir)
	case b.Format != clearFormat:
		text, err = b.readAll(contentsFile)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &b.Contents); err != nil {
		return nil, fmt.Errorf("the plans and totals of %s: %w", dir, err)
	}
	text, err = b.readAll(federation.FileName)
	if err != nil {
		return nil, err
	}
	b.Topology, err = federation.Parse(b.path(federation.FileName), text)
	if err != nil {
		return nil, err
	}
	for _, home := range b.Topology.Homes {
		name := b.Topology.ShardName(home)
		if err := errors.Join(b.verify(name+subscribersExt), b.verify(name+recordsExt)); err != nil {
			return nil, err
		}
	}
	for _, name := range append(b.pagedFiles(assignmentsExt, noticesExt), b.textFiles()...) {
		if err := b.verify(name); err != nil {
			return nil, err
		}
	}
	if b.Format == format {
		err = b.verify(editsFile)
	}
	return b, err
}

func (b *Backup) path(name string) string {
	if b.Format != clearFormat {
		name += sealedExt
	}
	return filepath.Join(b.dir, name)
}

func (b *Backup) verify(name string) error {
	file, err := os.Open(b.path(name))
	if err != nil {
		return err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	if err == nil && hex.EncodeToString(hash.Sum(nil)) != b.SHA256[filepath.Base(file.Name())] {
		err = fmt.Errorf("%s is damaged: its hash is not the manifest's", file.Name())
	}
	return errors.Join(err, file.Close())
}

// read passes the content of one file to use.
func (b *Backup) read(name string, use func(io.Reader) error) error {
	file, err := os.Open(b.path(name))
	if err != nil {
		return err
	}
	var content io.Reader = bufio.NewReader(file)
	if b.Format != clearFormat {
		content, err = newUnsealer(content, b.homeKey, label(b.ID, name))
	}
	if err == nil {
		err = use(content)
	}
	return errors.Join(err, file.Close())
}

// readAll checks a small file, and returns its content.
func (b *Backup) readAll(name string) (text []byte, err error) {
	if err := b.verify(name); err != nil {
		return nil, err
	}
	err = b.read(name, func(content io.Reader) (err error) {
		text, err = io.ReadAll(content)
		return err
	})
	return text, err
}

// WriteRecords writes every charging record of the backup, as JSON Lines.
func (b *Backup) WriteRecords(out io.Writer) error {
	for _, home := range b.Topology.Homes {
		err := b.read(b.Topology.ShardName(home)+recordsExt, func(content io.Reader) error {
			_, err := io.Copy(out, content)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pages calls each with every page of a file of subscribers.
func (b *Backup) pages(name string, each func([]model.Provisioned) error) error {
	return b.read(name, func(content io.Reader) error { return readPages(content, each) })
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
