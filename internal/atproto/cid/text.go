package cid

// AppendText appends the text form to dst.
func (l Link) AppendText(dst []byte) []byte { return base32Lower.AppendEncode(append(dst, 'b'), l) }
