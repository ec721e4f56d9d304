// Package lanes checks ECDSA signatures on k256 and P-256 eight at a time, one in
// each lane of the AVX-512 IFMA registers. No lane's answer depends on another's.
//
// It handles only the ordinary case. A check that is malformed or meets a special
// point is Undecided, and the caller asks a library. It runs in variable time, so it
// is for public data only, and it does not check for low S.
//
// The arithmetic modulo the curve's prime is generated, with a proof that no limb
// overflows. The arithmetic modulo its order is gnark-crypto's.
package lanes

//go:generate go run ./generate
