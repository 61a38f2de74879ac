package ledgerline

import (
	"context"
	"net"
	"sync/atomic"
)

// Fewer bytes than this may be only the connection's own upkeep.
const leastInflow = 4 << 10

// An inflow tells a long message on a slow link from silence.
type inflow struct{ bytes atomic.Int64 }

// take reports whether a part of a message has come since it last said so, or was reset.
func (f *inflow) take() bool { return f.bytes.Load() >= leastInflow && f.bytes.Swap(0) > 0 }

func (f *inflow) reset() { f.bytes.Store(0) }

func (f *inflow) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := dialAny(ctx, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{connection, f}, nil
}

type watchedConn struct {
	net.Conn
	flow *inflow
}

func (c watchedConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	c.flow.bytes.Add(int64(count))
	return count, err
}
