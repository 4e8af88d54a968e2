"""A dump from before a collection's rename must be served once the collection is renamed again.

With --control, the checkpoint is dropped too, as the manual says.
"""

import harness

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
materialized_views: {}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: mongodb, options: {url: "%s", mapping: {orders: {name: %s}}}}
"""


def check_restore(environment):
    replica_set = harness.ReplicaSet(environment)
    database, url = replica_set.client.shop, replica_set.get_url("shop")
    database.orders.insert_one({"order_id": 1, "total": 5})
    harness.Cluster(environment, FEDERATION % (url, "orders")).run_command("cluster", "down")
    dump = {name: (database[name].options(), list(database[name].find())) for name in database.list_collection_names()}
    database.orders.rename("sales")
    harness.Cluster(environment, FEDERATION % (url, "sales")).run_command("cluster", "down")

    replica_set.client.drop_database("shop")
    for name, (options, documents) in dump.items():
        collection = database.create_collection(name, **options)
        if documents:
            collection.insert_many(documents, bypass_document_validation=True)
    database.orders.rename("sales")
    if harness.IS_CONTROL:
        database.docfed_shop_checkpoint.drop()
    try:
        status, body = harness.Cluster(environment, FEDERATION % (url, "sales")).run_query("SELECT total FROM orders")
    except harness.StartRefused as error:
        return True, str(error)
    return status != 200 or body["rows"] != [{"total": 5}], harness.describe_response(status, body)


harness.run_script(check_restore)
