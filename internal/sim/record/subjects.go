package record

// Subjects is the number of well-known DIDs that records refer to again and again. They have no accounts.
const Subjects = 10_000

const subjectSeed = 1<<64 - 1

// SubjectDID returns the DID of a subject, numbered from 1.
func SubjectDID(number uint16) string { return PLCDID(subjectSeed, uint32(number)) }

// SubjectNumber undoes SubjectDID, and returns 0 for any other DID.
func SubjectNumber(did string) uint16 {
	if number, _ := PLCAccount(did); number <= Subjects && SubjectDID(uint16(number)) == did {
		return uint16(number)
	}
	return 0
}
