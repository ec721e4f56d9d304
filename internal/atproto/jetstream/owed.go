package jetstream

import "strconv"

// OwedV2 is the #info that stands for a sync whose records cannot follow.
func OwedV2(dst, did []byte, micros int64) []byte {
	dst = strconv.AppendInt(append(dst, opening+`info","name":"RecordsOwed","seq":`...), micros, 10)
	dst = append(append(appendName(dst, `,"did":"`, did), `,"message":"your copy of `...), did...)
	return append(dst, ` may be wrong or incomplete until its next sync, and the records that follow that"}}`...)
}
