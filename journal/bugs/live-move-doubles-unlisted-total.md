# A move into a live source doubles a total that is not listed as computed

This bug is open. A move inserts the header with its old total and then the items, whose trigger adds each price again. Where `computed_fields` lists the total, PostgreSQL now recomputes it from its default. A live source does not require that list, because it reads back what triggers write, so an unlisted total is still inserted and doubled. The preview shows the new value, and `config check` does not warn.

The fix is to refuse or recompute every header field that an item's trigger changes during a move. It has not been tried. The script `live-move-doubles-unlisted-total` shows the bug.
