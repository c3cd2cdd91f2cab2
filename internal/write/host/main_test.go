package host

import (
	"testing"

	"harborline.example/tidemark/internal/suite"
)

func TestMain(m *testing.M) {
	suite.MostlyWaits()
	m.Run()
}
