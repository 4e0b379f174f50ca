package model

import "baton/internal/protocol/signed"

// Documents is what the operator hands a node, besides the federation file and the tokens.
type Documents struct {
	Documents []signed.Document `json:"documents" maxItems:"4"`
}

// SignedTokens is a list of tokens with the authority's signature.
type SignedTokens struct {
	SignedFile
	Revocations []signed.Document `json:"revocations,omitempty" maxItems:"1" doc:"From level 4 on: those of the list, which hold whatever becomes of it"`
}
