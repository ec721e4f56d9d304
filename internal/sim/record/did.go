package record

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"strings"
)

const plcPrefix = "did:plc:"

var plcEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// PLCDID returns an account's did:plc. It looks random, but holds the account's number, so no table of DIDs is needed.
func PLCDID(seed uint64, account uint32) string {
	var input [12]byte
	binary.BigEndian.PutUint64(input[:], seed)
	binary.BigEndian.PutUint32(input[8:], account)
	id := sha256.Sum256(input[:])
	binary.BigEndian.PutUint32(id[11:], account^binary.BigEndian.Uint32(id[:]))
	return plcPrefix + plcEncoding.EncodeToString(id[:15])
}

// PLCAccount returns the account number inside a DID from PLCDID. Any other did:plc gives a meaningless number.
func PLCAccount(did string) (uint32, bool) {
	text, ok := strings.CutPrefix(did, plcPrefix)
	if !ok || len(text) != 24 {
		return 0, false
	}
	var id [15]byte
	if n, err := plcEncoding.Decode(id[:], []byte(text)); err != nil || n != len(id) {
		return 0, false
	}
	return binary.BigEndian.Uint32(id[11:]) ^ binary.BigEndian.Uint32(id[:]), true
}
