package socket

import "driftwood.example/driftwood/internal/system/gather"

// recordBytes is the most that one TLS record holds.
const recordBytes = 16 << 10

// gatherer is a gather.Conn.
type gatherer interface {
	Hold()
	Send() error
}

// offerEncrypted encrypts what it takes at once, so that the socket waits with nothing but its own copy.
func (s *Socket) offerEncrypted(buffers [][]byte) (n int, err error) {
	for _, buffer := range buffers {
		buffer = buffer[:min(len(buffer), gather.Size-n)]
		n += len(buffer)
		if len(buffer) >= recordBytes || s.staged+len(buffer) > stageBytes {
			err = s.encryptStaged()
		}
		switch {
		case err != nil:
			return 0, err
		case len(buffer) < recordBytes: // small ones share a record
			s.Stage(buffer)
		default:
			_, err = s.conn.Write(buffer)
		}
	}
	if err != nil {
		return 0, err
	}
	return n, s.encryptStaged()
}

func (s *Socket) encryptStaged() error {
	if s.stage == nil {
		return nil
	}
	defer s.dropStage()
	_, err := s.conn.Write(s.stage[:s.staged])
	return err
}
