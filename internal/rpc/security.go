package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"
)

// MinSecretLength keeps out secrets that could be guessed from a recorded handshake.
const MinSecretLength = 32

const certificateName = "tidemark"

// Security is mutual TLS 1.3 among the holders of one secret. Each derives the same Ed25519 key and self-signed
// certificate from it, presents that certificate, and trusts no other. The certificate never expires, so a wrong clock
// cannot cut a member off.
type Security struct{ config *tls.Config }

// NewSecurity derives the cluster's identity from its secret.
func NewSecurity(secret string) (*Security, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret must have at least %d characters; `openssl rand -hex 32` makes one", MinSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "tidemark member key 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		DNSNames:     []string{certificateName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		IsCA:         true, BasicConstraintsValid: true,
	}
	template.Subject.CommonName = certificateName
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(cert)
	return &Security{config: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key, Leaf: cert}},
		ServerName:   certificateName,
		RootCAs:      trusted,
		ClientCAs:    trusted,
		ClientAuth:   tls.RequireAndVerifyClientCert,

		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

func handshake(ctx context.Context, conn *tls.Conn) error {
	ctx, stop := context.WithTimeout(ctx, connectTimeout)
	defer stop()
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake (do both sides have the same cluster secret?): %w", err)
	}
	return nil
}

// IsOtherSecret reports whether a call has failed because the member at that address has another secret.
func IsOtherSecret(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// IsLoopback reports whether only this machine can reach a HOST:PORT address.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
