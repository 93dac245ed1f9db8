package netting

import (
	"testing"

	"pgregory.net/rapid"
)

func (m market) latest() Request {
	request := m.priced()
	request.Bounded = true
	request.Fairer = true
	return request
}

func TestAThriftyFitKeepsEveryPromise(t *testing.T) {
	for name, limits := range ways {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := markets.Draw(t, "market")
			book, request := m.open(limits), m.latest()
			request.Effort = m.request(ByObligation).Effort
			request.Thrifty = true
			m.checkFairToOthers(t, book, book.Fit(request))
		}))
	}
}

// The book is to its limits as one of 4 million is to the defaults.
func TestAThriftyFitTakesFewerStepsAndLosesNoValue(t *testing.T) {
	m := drawMarket(260_000, 50)
	m.carried = len(m.due) / 4 * 3
	book, request := m.open(Limits{Crowded: 1 << 18, Contested: 6 << 16, Waits: 1 << 20, Exchanges: maxExchangeSteps / 16}), m.latest()
	lavish := book.Fit(request)
	request.Thrifty = true
	fit := book.Fit(request)
	m.check(t, book, fit)
	if fit.Steps > lavish.Steps/4*3 || fit.Lost.Capped() > lavish.Lost.Capped()/100*101 {
		t.Errorf("it takes %d steps and loses %v, against %d and %v", fit.Steps, fit.Lost, lavish.Steps, lavish.Lost)
	}
}
