package udp

// IgnoreMarks has every datagram sent with DSCP 0. It is for a socket of another protocol than Baton's, whose second byte holds no Mark.
func (c *Conn) IgnoreMarks() { c.MarkBy(func([]byte) Mark { return MarkNone }) }

// MarkBy has a function give each datagram its Mark, on such a socket.
func (c *Conn) MarkBy(markOf func(datagram []byte) Mark) { c.out.markOf = markOf }

// WatchSocket has another socket's arrivals wake this one, so that one goroutine can read both.
func (c *Conn) WatchSocket(other *Conn) {
	for _, fd := range other.Sockets() {
		c.Watch(fd)
	}
}
