package linkflate

import "encoding/binary"

// bitWriter holds under 8 bits between calls. Its buffer must have 8 bytes to spare.
type bitWriter struct {
	out  []byte
	n    int
	held uint64
	used uint
}

func (w *bitWriter) put(c code) {
	held, used := w.held|c.bits<<(w.used&63), w.used+c.size
	binary.LittleEndian.PutUint64(w.out[w.n:], held)
	w.n, w.held, w.used = w.n+int(used/8), held>>(used&56), used%8
}

func (w *bitWriter) match(t *Table, length, distance int) {
	symbol, extra := distanceSymbol(distance)
	w.put(t.lengths[length].then(t.distances[symbol].then(extra)))
}

// literals writes four at a time, which fit a word since no code is longer than longestCode.
func (w *bitWriter) literals(byteCodes *[256]uint64, text []byte) {
	out, n, held, used := w.out, w.n, w.held, uint64(w.used)
	for ; len(text) >= 4; text = text[4:] {
		a, b, c, d := byteCodes[text[0]], byteCodes[text[1]], byteCodes[text[2]], byteCodes[text[3]]
		held |= (a>>8 | b>>8<<(a&63) | (c>>8|d>>8<<(c&63))<<((a+b)&63)) << (used & 63)
		used += (a + b + c + d) & 63
		binary.LittleEndian.PutUint64(out[n:], held)
		n, held, used = n+int(used/8), held>>(used&56), used%8
	}
	for _, b := range text {
		held, used = held|byteCodes[b]>>8<<(used&63), used+byteCodes[b]&63
	}
	binary.LittleEndian.PutUint64(out[n:], held)
	w.n, w.held, w.used = n+int(used/8), held>>(used&56), uint(used%8)
}
