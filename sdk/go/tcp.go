package ledgerline

import (
	"cmp"
	"context"
	"net"
	"time"
)

// How long a name's first address has before the others are tried as well.
const headStart = 250 * time.Millisecond

// dialAny connects to whichever of a name's addresses answers first. The standard dialler tries
// them in turn, and gives a silent one longer than a link waits.
func dialAny(ctx context.Context, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupHost(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	head, endHeadStart := context.WithTimeout(ctx, headStart)
	defer endHeadStart()
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(hosts))
	for place, host := range hosts {
		go func() {
			if place > 0 {
				<-head.Done()
			}
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, port))
			if err != nil {
				endHeadStart()
				failures <- err
				return
			}
			select {
			case connections <- connection:
			case <-ctx.Done():
				_ = connection.Close()
				failures <- ctx.Err()
			}
		}()
	}
	for range hosts {
		select {
		case connection := <-connections:
			return connection, nil
		case failure := <-failures:
			err = cmp.Or(err, failure)
		}
	}
	return nil, err
}
