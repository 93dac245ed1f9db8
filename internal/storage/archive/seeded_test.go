package archive

import _ "korvane.example/korvane/test/seeded"
