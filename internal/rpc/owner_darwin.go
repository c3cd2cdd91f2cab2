package rpc

import (
	"errors"
	"net/netip"
)

func ownerOf(_, _ netip.AddrPort) (user int, err error) { return 0, errors.ErrUnsupported }
