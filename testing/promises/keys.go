package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"net/http"
	"os"
	"strings"
	"sync"
)

// A Pass is what it takes to call one node of a secure cluster. A restored cluster has other keys than its original.
type Pass struct {
	transport *http.Transport
	token     string
}

// Passes sends each request with the pass for its node, or else in the clear.
type Passes struct {
	clear *http.Transport
	nodes sync.Map // a node's address -> its Pass
}

// learn reads the keys in a cluster's folder. The authority for all nodes is needed, since store nodes are asked for their digests.
func (p *Passes) learn(dir string, nodes []*Node) {
	if !*secure {
		return
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(must(os.ReadFile(dir + "/keys/nodes-ca.crt")))
	// With HTTP/1.1 each timeout would cost a handshake.
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: true, MaxConnsPerHost: 16}
	root := strings.TrimSpace(string(must(os.ReadFile(dir + "/keys/root.token"))))
	for _, n := range nodes {
		p.nodes.Store(strings.TrimPrefix(n.HTTP, "https://"), Pass{transport, tokenFor(n, root)})
	}
}

// tokenFor gives a store node the HMAC that it takes in place of the root token.
func tokenFor(n *Node, root string) string {
	const prefix = "llt_"
	if n.Role == "coordinator" {
		return root
	}
	mac := hmac.New(sha256.New, must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(root, prefix))))
	mac.Write([]byte(n.Name))
	return prefix + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (p *Passes) RoundTrip(request *http.Request) (*http.Response, error) {
	pass, known := p.nodes.Load(request.URL.Host)
	if !known {
		return p.clear.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+pass.(Pass).token)
	return pass.(Pass).transport.RoundTrip(request)
}
