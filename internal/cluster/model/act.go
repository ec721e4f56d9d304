package model

import "encoding/binary"

// Act is a row of the audit: one change that an operator made. It is stored from Version8 on.
type Act struct {
	ActID
	Actor   string
	From    string // the client's address
	Request string // the route, with its query
	Subject string
	Details []string `cbor:",omitempty"` // names and values, in turn
	Reason  string   `cbor:",omitempty"`
}

// ActID is drawn by the node that takes the request, so a call that is repeated leaves one row.
type ActID struct {
	Micros int64
	Random uint64
}

// Key sorts by time.
func (id ActID) Key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id.Micros)), id.Random)
}

// actSize is how many subjects of a ruling take as many bytes as the longest act.
const actSize = 64
