package ledgerline

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// generateID has the clock's date. The library's own never goes back, even after a clock is put right.
func generateID() uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|uint64(binary.BigEndian.Uint16(id[6:])))
	return id
}

func backdated(id uuid.UUID, by time.Duration) uuid.UUID {
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])-uint64(by.Milliseconds())<<16)
	return id
}
