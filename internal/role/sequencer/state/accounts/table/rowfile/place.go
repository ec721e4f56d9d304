package rowfile

import "bytes"

const (
	// PLC begins nearly every key, and Alphabet has the digits that follow it, in order.
	PLC      = "did:plc:"
	Alphabet = "234567abcdefghijklmnopqrstuvwxyz"

	digitBits, placeBits = 5, 60
)

// digitsBelow counts, for each byte, the digits that sort before it.
var digitsBelow = func() (below [257]uint8) {
	for _, digit := range Alphabet {
		for c := int(digit) + 1; c < len(below); c++ {
			below[c]++
		}
	}
	return below
}()

// Place abbreviates a key. A greater key never has a lesser place, and two did:plc, being hashes, seldom have the same.
func Place(key []byte) (place uint64) {
	id, ok := bytes.CutPrefix(key, []byte(PLC))
	if !ok {
		if string(key) < PLC {
			return 0
		}
		return 1 << placeBits
	}
	for i, c := range id[:min(len(id), placeBits/digitBits)] {
		place += uint64(digitsBelow[c]) << (placeBits - digitBits*(i+1))
		if digitsBelow[int(c)+1] == digitsBelow[c] { // no digit
			break
		}
	}
	return place
}
