package model

// FileClaim asks a node to keep a revision of the federation file for one writer, who is about to offer it.
type FileClaim struct {
	SignedFile
	By string `json:"by" maxLength:"4400" doc:"The writer's machine and directory"`
}
