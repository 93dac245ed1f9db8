package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent applies maxUnsent. If the kernel refuses, cancelling only takes longer to have its effect.
func limitUnsent(c net.Conn) {
	socket, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	}
}
