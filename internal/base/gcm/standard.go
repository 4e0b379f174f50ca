//go:build !(goexperiment.simd && amd64)

package gcm

var kind = standard
