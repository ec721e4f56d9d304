package launch

import (
	"encoding/binary"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink message with an inet_diag_req_v2.
type socketQuery struct {
	unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	Ports            [2][2]byte
	Addresses        [2][16]byte
	_                uint32
	Cookie           uint64
}

// inodeOf returns the number of the IPv4 socket with these ends, or 0 if there is none.
// To read /proc/net/tcp instead takes seconds on a busy machine.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	const inodeAt = 68 // in an inet_diag_msg
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	query.Len, query.Type, query.Flags = uint32(binary.Size(query)), unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_REQUEST
	for i, end := range []*net.TCPAddr{local, remote} {
		binary.BigEndian.PutUint16(query.Ports[i][:], uint16(end.Port))
		copy(query.Addresses[i][:], end.IP.To4())
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	request, _ := binary.Append(nil, binary.NativeEndian, query) // its size is fixed
	if _, err := unix.Write(fd, request); err != nil {
		return 0
	}
	reply := make([]byte, 1024)
	n, _ := unix.Read(fd, reply)
	answers, _ := syscall.ParseNetlinkMessage(reply[:max(n, 0)]) // an error leaves none
	if len(answers) == 0 || answers[0].Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(answers[0].Data[inodeAt:])
}
