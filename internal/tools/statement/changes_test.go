package statement

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"korvane.example/korvane/internal/tools/iso20022"
)

func TestChangesAndTheirAdvicesFitTheirSchemas(t *testing.T) {
	s := &Statement{Dir: t.TempDir()}
	write := func(name string, write func(io.Writer) error) {
		if err := s.file(name+".xml", write); err != nil {
			t.Fatal(err)
		}
	}
	for format, name := range map[string]string{"sese.020": "cancel", "sese.030": "hold"} {
		sample, _ := os.ReadFile("../iso20022/testdata/" + name + ".xml")
		_, document, _ := strings.Cut(strings.TrimSuffix(string(sample), "</Message>\n"), "<Document")
		write(format, func(w io.Writer) error {
			_, err := io.WriteString(w, "<Document"+document)
			return err
		})
	}
	for i, in := range []iso20022.Instruction{
		{Change: iso20022.Change{Kind: iso20022.CancellationRequest, Target: "OUR-1", Movement: "RECE", Payment: "APMT"}},
		{Change: iso20022.Change{Kind: iso20022.CancellationRequest, Target: strings.Repeat("x", 60), Movement: "?"}},
		{Change: iso20022.Change{Kind: iso20022.ModificationRequest, Target: "OUR-1"}, MessageID: "CHANGE-1"},
		{Change: iso20022.Change{Kind: iso20022.ModificationRequest}},
	} {
		for standing := range Rejected + 1 {
			write(fmt.Sprint([]string{"sese.027", "sese.031"}[i/2], "/", i, standing), func(w io.Writer) error {
				return s.AdviseChange(w, &in, standing, []string{"REFE", "DEPT"}[i%2], strings.Repeat("why ", 100))
			})
		}
	}
	validateAll(t, s, map[string]int{"sese.020": 1, "sese.030": 1, "sese.027": 10, "sese.031": 10})
}
