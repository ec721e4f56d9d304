package cbor

// CIDHead is all that comes before the digest in a link to a CBOR block.
const CIDHead = cidHead

// AppendBytesHead appends the head of a byte string, whose bytes the caller appends next.
func AppendBytesHead(dst []byte, size int) []byte { return appendHead(dst, majorBytes, uint64(size)) }
