package main

// completeGateway adds what the gateway's schema cannot say.
func completeGateway(document object) {
	document["security"] = []object{{"token": []string{}}}
	document["components"].(object)["securitySchemes"] = object{"token": object{"type": "http", "scheme": "bearer"}}

	text := object{"type": "string"}
	xml := object{"application/xml": object{"schema": text}}
	query := func(name string, required bool, description string) object {
		return object{"name": name, "in": "query", "required": required, "description": description, "schema": text}
	}
	failure := object{"description": "The call failed as a whole.", "content": object{"application/json": object{"schema": reference("Error")}}}
	paths := document["paths"].(object)
	paths["/statements/{file}"] = object{"get": object{
		"operationId": "DownloadStatement", "description": "Streams one file of a statement, of any length. If it fails midway, the transfer is broken off.",
		"parameters": []object{
			{"name": "file", "in": "path", "required": true, "schema": text, "description": "outcomes.csv, accounts.csv, camt.053.xml, semt.002.xml, sese.024.tar, sese.025.tar or secl.010.tar."},
			query("day", false, "A day in UTC, as 2027-01-31."), query("cycle", false, "A cycle, in place of a day."),
			query("exceptions", false, "Leaves out what waits for its date, and what settled on time."), query("from", false, "The column next of the last row of outcomes.csv that you have."),
		},
		"responses": object{
			"200":     object{"description": "The file. Korvane-Cycles has its first and last cycle, and Korvane-Interim says whether the day has more.", "content": object{"*/*": object{"schema": text}}},
			"default": failure,
		},
	}}
	paths["/iso20022"] = object{
		"post": object{
			"operationId": "SendSese023", "description": "Takes a sese.023, with or without a head.001, as the member's side. Its TxId is the reference. " +
				"It also takes a sese.020 or a sese.030, which a sese.027 or a sese.031 answers. Up to 1,000 messages may be the parts of a multipart body. " +
				"The answer is then 200, with a part for each, whose header Korvane-Status has the status that it would have had alone.",
			"parameters":  []object{query("tolerance", false, "How much more a buyer may pay. The default is the gateway's --iso-tolerance, or else none.")},
			"requestBody": object{"required": true, "content": object{"application/xml": object{"schema": text}, "multipart/mixed": object{"schema": text}}},
			"responses": object{
				"200":     object{"description": "A sese.024 that says that the network has saved it.", "content": xml},
				"202":     object{"description": "A sese.024 that says why it waits at the gateway.", "content": xml},
				"422":     object{"description": "A sese.024 that rejects it.", "content": xml},
				"503":     object{"description": "A sese.024 that says why its fate is open. Send the same again.", "content": xml},
				"default": failure,
			},
		},
		"get": object{
			"operationId": "GetAdvice", "description": "Says how a side or a trade stands.",
			"parameters": []object{query("reference", true, "That of the instruction."), query("part", false, "The part of a shaped trade, from 1."), query("header", false, "If it is there, a head.001 comes first.")},
			"responses":  object{"200": object{"description": "A sese.025 once it has settled, and otherwise a sese.024.", "content": xml}, "default": failure},
		},
	}
}
