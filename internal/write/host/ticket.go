package host

import (
	"context"
	"encoding/binary"

	"harborline.example/tidemark/internal/batch"
)

// A deletion that hangs in the network must not take effect much later. So the gateway first asks the primary for a ticket and
// sends it with the entry, and the primary refuses a ticket that is older than batch.TicketTerm. A ticket is a reading of this
// process's clock plus a random base, so it needs no agreement of clocks and is void after a restart.

const causeExpired = "the entry was too long on its way"

// giveTicket serves batch.TicketMethod.
func (h *Host) giveTicket(context.Context, []byte) ([]byte, error) {
	return binary.AppendUvarint(nil, h.ticketBase+uint64(h.now())), nil
}

// expired reports whether an entry has a ticket that is no longer good.
func (h *Host) expired(e batch.Entry) bool {
	return e.Ticket != 0 && h.ticketBase+uint64(h.now())-e.Ticket > uint64(batch.TicketTerm)
}
