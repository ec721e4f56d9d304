package frame

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/sim/record"
)

// Subjects holds the numbers of the first well-known DIDs that something refers to, and then zeros. A record has at most two.
type Subjects [4]uint16

// subjectsIn reads records as JSON or as CBOR.
func subjectsIn(text []byte) (subjects Subjects) {
	const prefix, didLen = "did:plc:", 32
	for count := 0; count < len(subjects); {
		at := bytes.Index(text, []byte(prefix))
		if at < 0 || len(text) < at+didLen {
			break
		}
		if number := record.SubjectNumber(string(text[at : at+didLen])); !slices.Contains(subjects[:], number) {
			subjects[count] = number
			count++
		}
		text = text[at+didLen:]
	}
	return subjects
}
