package host

import (
	"context"
	"encoding/binary"

	"harborline.example/tidemark/internal/batch"
)

// A ticket is a reading of this process's clock, plus a random number that no other process has.

// giveTicket serves batch.TicketMethod.
func (h *Host) giveTicket(context.Context, []byte) ([]byte, error) {
	return binary.AppendUvarint(nil, h.ticketBase+uint64(h.now())), nil
}

// expired reports whether an entry has a ticket that is no longer good.
func (h *Host) expired(e batch.Entry) bool {
	return e.Ticket != 0 && h.ticketBase+uint64(h.now())-e.Ticket > uint64(batch.TicketTerm)
}
