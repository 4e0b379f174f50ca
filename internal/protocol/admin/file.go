package admin

import "encoding/gob"

func init() {
	gob.Register(GetFile{})
	gob.Register(File{})
}

// GetFile asks a shard for the federation file that its leader goes by, if that has a later revision.
type GetFile struct{ After uint64 }

// File answers GetFile. It is empty if the leader has no later revision.
type File struct{ YAML []byte }

func (GetFile) answer() (a File) { return a }
