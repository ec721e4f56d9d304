package cbor

import (
	"encoding/binary"
	"math/bits"
)

// JSONExcess is about how much longer a record is in JSON than factor times its CBOR, or 0. It is quick, and needs no memory.
func JSONExcess(record []byte, factor int) int {
	const bytesWrapping, escape, longestWord = len(`{"$bytes":""},`), len(`\u0000`), len("false,")
	excess := -factor * len(record)
	for {
		major, argument, size := head(record)
		if size == 0 {
			return max(excess, 0)
		}
		record = record[size:]
		content := record[:min(argument, uint64(len(record)))]
		switch major {
		case majorBytes:
			excess, record = excess+bytesWrapping+(len(content)*4+2)/3, record[len(content):]
		case majorText:
			excess, record = excess+len(`"",`)+len(content)+(escape-1)*countControls(content), record[len(content):]
		case majorSimple:
			excess += longestWord * size
		default:
			excess += 3*size + 1
		}
	}
}

// countControls counts the bytes below a space, eight at a time.
func countControls(text []byte) (count int) {
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		count += bits.OnesCount64(^(word | word<<1 | word<<2) & 0x8080808080808080)
	}
	for _, c := range text {
		if c < ' ' {
			count++
		}
	}
	return count
}
