package udp

// IgnoreMarks has every datagram sent with DSCP 0. It is for a socket of another protocol than Baton's, whose second byte holds no Mark.
func (c *Conn) IgnoreMarks() { c.out.unmarked = true }

// WatchSocket has another socket's arrivals wake this one, so that one goroutine can read both.
func (c *Conn) WatchSocket(other *Conn) { c.Watch(other.fd) }
