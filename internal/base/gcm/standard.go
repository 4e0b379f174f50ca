//go:build !amd64

package gcm

var kind = standard
