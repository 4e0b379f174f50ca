package deploy

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
)

// NodesOf returns the nodes in service that some words name. A word is a core, a shard or a node, or a machine's address or name as the file has it.
func NodesOf(t *federation.Topology, words []string) ([]session.NodeID, error) {
	var nodes []session.NodeID
	for _, word := range words {
		at := slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool {
			host, _, _ := net.SplitHostPort(t.Node(id).Reached()) // it has a port
			return host != word && t.Node(id).Listen.String() != word
		})
		named, err := Named(t, t.Nodes(), []string{word})
		if err != nil && len(at) == 0 {
			return nil, fmt.Errorf("%w, and no node's address", err)
		}
		nodes = slices.Concat(nodes, at, named)
	}
	nodes = slices.DeleteFunc(nodes, func(id session.NodeID) bool { return t.Revoked(id) || t.Node(id).Retire })
	if len(nodes) == 0 {
		return nil, errors.New("all those nodes are revoked or retired")
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// Bundle writes a tar archive of all that a machine needs to run some nodes: the shared files and their credentials. It has nothing of secrets/.
func Bundle(out io.Writer, dir string, t *federation.Topology, nodes []session.NodeID) error {
	archive := tar.NewWriter(out)
	text, err := yamlfile.Encode(t.File)
	if err != nil {
		return err
	}
	if err := addContent(archive, federation.FileName, text, 0o644); err != nil {
		return err
	}
	for _, name := range []string{access.TokensFile, access.AuthorityFile} {
		if err := addFile(archive, name, filepath.Join(dir, name), 0o644); err != nil {
			return err
		}
	}
	for _, id := range nodes {
		if err := addCredentials(archive, dir, t, id); err != nil {
			return err
		}
	}
	return archive.Close()
}

func addCredentials(archive *tar.Writer, dir string, t *federation.Topology, id session.NodeID) error {
	name := t.NodeName(id)
	credentials, err := Credentials(dir, name)
	if err != nil {
		return err
	}
	if !t.Admits(id, credentials.Serial) {
		return fmt.Errorf("the credentials of %s in this directory have since been renewed elsewhere", name)
	}
	from, to := durable.CurrentDir(NodeDir(dir, name)), NodeDir("", name)
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: to + "/", Mode: 0o700, Uname: unitUser, ModTime: time.Now().Truncate(time.Second)}); err != nil {
		return err
	}
	for _, file := range files {
		if err := addFile(archive, filepath.Join(to, file.Name()), filepath.Join(from, file.Name()), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// unitUser runs the shipped units. When root unpacks a bundle on a machine that has this user, tar gives it the credentials.
const unitUser = "baton"

func addFile(archive *tar.Writer, name, path string, mode int64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return addContent(archive, name, content, mode)
}

func addContent(archive *tar.Writer, name string, content []byte, mode int64) error {
	header := &tar.Header{Name: name, Mode: mode, Size: int64(len(content)), ModTime: time.Now().Truncate(time.Second)}
	if mode == 0o600 {
		header.Uname = unitUser
	}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := archive.Write(content)
	return err
}
