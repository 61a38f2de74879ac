package ledgerline

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "ledgerline/ledgerlinepb"
)

const defaultTimeout = 10 * time.Second

// Config says how to reach a cluster. Its zero value takes everything from the environment.
type Config struct {
	// URLs are the coordinators. Give them all, and any one may be down.
	// The default is LEDGERLINE_URLS, with commas, or else LEDGERLINE_URL.
	URLs []string
	// Token is for a secure cluster, and is never sent without TLS. The default is LEDGERLINE_TOKEN.
	Token string
	// CAFile holds the certificate authority to trust. The default is LEDGERLINE_CA.
	CAFile string
	// Timeout limits a call whose context has no deadline, resends included. The default is 10 s.
	Timeout time.Duration
}

// An endpoint is one coordinator, and how to call it.
type endpoint struct {
	address   string
	transport credentials.TransportCredentials
	token     string
}

func (c Config) endpoints() ([]endpoint, error) {
	urls := c.URLs
	if len(urls) == 0 {
		listed := cmp.Or(os.Getenv("LEDGERLINE_URLS"), os.Getenv("LEDGERLINE_URL"))
		if listed == "" {
			return nil, errors.New("give the coordinators' URLs, or set LEDGERLINE_URLS")
		}
		urls = strings.Split(listed, ",")
	}
	token := strings.TrimSpace(cmp.Or(c.Token, os.Getenv("LEDGERLINE_TOKEN")))
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("the token has characters that no token has")
	}
	caFile := cmp.Or(c.CAFile, os.Getenv("LEDGERLINE_CA"))
	secure, err := trusting(caFile)
	if err != nil {
		return nil, err
	}
	hasCredentials := token != "" || caFile != ""
	var endpoints []endpoint
	for _, given := range urls {
		address, usesTLS, err := parseURL(strings.TrimSpace(given), hasCredentials)
		if err != nil {
			return nil, err
		}
		transport := insecure.NewCredentials()
		if usesTLS {
			transport = secure
		}
		endpoints = append(endpoints, endpoint{address, transport, token})
	}
	return endpoints, nil
}

func parseURL(given string, hasCredentials bool) (address string, usesTLS bool, err error) {
	whole := given
	if !strings.Contains(given, "://") {
		whole = "http://" + given
		if hasCredentials {
			whole = "https://" + given
		}
	}
	ports := map[string]string{"http": "80", "https": "443"}
	parsed, err := url.Parse(whole)
	if err != nil || ports[parsed.Scheme] == "" || parsed.Hostname() == "" || len(parsed.Path) > 1 {
		return "", false, fmt.Errorf("%q is not of the form https://HOST:PORT", given)
	}
	if hasCredentials && parsed.Scheme == "http" {
		return "", false, fmt.Errorf("a token or an authority needs https://, but the URL is %q", given)
	}
	port := cmp.Or(parsed.Port(), ports[parsed.Scheme])
	return net.JoinHostPort(parsed.Hostname(), port), parsed.Scheme == "https", nil
}

func trusting(caFile string) (credentials.TransportCredentials, error) {
	config := &tls.Config{VerifyConnection: refuseStoreNode}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		// A byte-order mark would hide the certificate that follows it.
		if !config.RootCAs.AppendCertsFromPEM(bytes.ReplaceAll(pem, []byte("\ufeff"), nil)) {
			return nil, fmt.Errorf("there is no certificate in %s", caFile)
		}
	}
	return credentials.NewTLS(config), nil
}

var (
	nodeName        = regexp.MustCompile(`(?i)\.ledgerline\.internal$`)
	coordinatorName = regexp.MustCompile(`(?i)^coordinator(-[0-9]+)?\.(.*\.)?ledgerline\.internal$`)
)

// refuseStoreNode keeps the token from a store node, which may share a coordinator's host.
// A certificate that names no node at all is a proxy's.
func refuseStoreNode(state tls.ConnectionState) error {
	names := state.PeerCertificates[0].DNSNames
	if slices.ContainsFunc(names, nodeName.MatchString) &&
		!slices.ContainsFunc(names, coordinatorName.MatchString) {
		return errors.New("it has a store node's certificate")
	}
	return nil
}

// open starts a stream on a connection of its own, which lasts until ctx ends. A connection that
// has fallen silent may be dead without a word, so none is ever used for a second stream.
func (e endpoint) open(ctx context.Context) (pb.Ledgerline_StreamClient, error) {
	ctx, service, err := e.connect(ctx)
	if err != nil {
		return nil, err
	}
	return service.Stream(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
}

// connect makes a connection that lasts as long as ctx, and a context that bears the token.
func (e endpoint) connect(ctx context.Context) (context.Context, pb.LedgerlineClient, error) {
	connection, err := grpc.NewClient("passthrough:///"+e.address,
		grpc.WithTransportCredentials(e.transport), grpc.WithNoProxy(), grpc.WithDisableRetry())
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if e.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+e.token)
	}
	return ctx, pb.NewLedgerlineClient(connection), nil
}
